#pragma once

#include "core/service.hpp"
#include "customer/customer.pb.h"

namespace skylease::customer {

inline UplinkTerms to_uplink_terms(const wire::UplinkTerms& terms) {
  if (terms.ratio_steps() % 256 == 0) return {};
  return {terms.other_min_bps(), terms.other_max_bps(),
          static_cast<std::uint8_t>(terms.ratio_steps()), terms.determines_minimum(),
          terms.determines_maximum()};
}

inline ServiceTerms to_service_terms(const wire::TerminalTerms& terms) {
  return {terms.min_rate_bps(),
          static_cast<std::uint8_t>(terms.max_links()),
          terms.dedicated_protection() ? Protection::dedicated : Protection::shared,
          terms.require_protection(),
          static_cast<std::uint8_t>(terms.priority()),
          static_cast<std::uint8_t>(std::max(terms.weight(), 1U)),
          terms.max_rate_bps(),
          to_uplink_terms(terms.uplink())};
}

inline wire::TerminalTerms to_wire_terms(const ServiceTerms& terms) {
  wire::TerminalTerms message;
  message.set_min_rate_bps(terms.min_rate_bps);
  message.set_max_links(terms.max_links);
  message.set_dedicated_protection(terms.protection == Protection::dedicated);
  message.set_require_protection(terms.require_protection);
  message.set_priority(terms.priority);
  message.set_weight(terms.weight);
  message.set_max_rate_bps(terms.max_rate_bps);
  if (!terms.has_uplink()) return message;
  wire::UplinkTerms& uplink = *message.mutable_uplink();
  uplink.set_other_min_bps(terms.uplink.other_min_bps);
  uplink.set_other_max_bps(terms.uplink.other_max_bps);
  uplink.set_ratio_steps(terms.uplink.ratio_steps);
  uplink.set_determines_minimum(terms.uplink.determines_minimum);
  uplink.set_determines_maximum(terms.uplink.determines_maximum);
  return message;
}

inline bool are_terms_equal(const wire::TerminalTerms& first, const wire::TerminalTerms& second) {
  return to_service_terms(first) == to_service_terms(second);
}

}  // namespace skylease::customer
