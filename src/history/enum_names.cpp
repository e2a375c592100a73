#include "history/enum_names.hpp"

namespace skylease::history {

std::string_view get_name(AdmissionEvent event) {
  switch (event) {
    case AdmissionEvent::request:
      return "request";
    case AdmissionEvent::admitted:
      return "admitted";
    case AdmissionEvent::refused:
      return "refused";
    case AdmissionEvent::suspended:
      return "suspended";
    case AdmissionEvent::resumed:
      return "resumed";
    case AdmissionEvent::released:
      return "released";
    case AdmissionEvent::voided:
      return "voided";
    case AdmissionEvent::postponed:
      return "postponed";
    case AdmissionEvent::queued:
      return "queued";
  }
  return "unknown";
}

std::string_view get_name(AdmissionReason reason) {
  switch (reason) {
    case AdmissionReason::none:
      return "";
    case AdmissionReason::unprotected:
      return "unprotected";
    case AdmissionReason::no_coverage:
      return "no_coverage";
    case AdmissionReason::no_capacity:
      return "no_capacity";
    case AdmissionReason::no_protection:
      return "no_protection";
    case AdmissionReason::best_effort_floor:
      return "best_effort_floor";
    case AdmissionReason::commit_timeout:
      return "commit_timeout";
    case AdmissionReason::overloaded:
      return "overloaded";
  }
  return "unknown";
}

std::string_view get_name(LinkEndReason reason) {
  switch (reason) {
    case LinkEndReason::none:
      return "";
    case LinkEndReason::removed:
      return "removed";
    case LinkEndReason::released:
      return "released";
    case LinkEndReason::link_limit:
      return "link_limit";
    case LinkEndReason::no_signal:
      return "no_signal";
    case LinkEndReason::map_timeout:
      return "map_timeout";
    case LinkEndReason::no_gateway:
      return "no_gateway";
    case LinkEndReason::takeover:
      return "takeover";
  }
  return "unknown";
}

std::string_view get_name(GrantOrigin origin) {
  switch (origin) {
    case GrantOrigin::plan:
      return "plan";
    case GrantOrigin::protection:
      return "protection";
    case GrantOrigin::restore:
      return "restore";
  }
  return "unknown";
}

std::string_view get_name(PlanResult result) {
  switch (result) {
    case PlanResult::accepted:
      return "accepted";
    case PlanResult::stale_term:
      return "stale_term";
    case PlanResult::stale_session:
      return "stale_session";
    case PlanResult::wrong_incarnation:
      return "wrong_incarnation";
    case PlanResult::digest_mismatch:
      return "digest_mismatch";
    case PlanResult::malformed:
      return "malformed";
  }
  return "unknown";
}

}  // namespace skylease::history
