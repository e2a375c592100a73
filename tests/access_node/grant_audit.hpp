#pragma once

#include <gtest/gtest.h>

#include <limits>
#include <vector>

#include "protocol/rows.hpp"

namespace skylease {

inline int count_units(const Grant& grant) {
  int unit_count = 0;
  for (const UnitRange range : grant.ranges) unit_count += range.unit_count;
  return unit_count;
}

/// Fails the test if a unit is announced to two users for one epoch. Every announcement counts as
/// received and no revocation does, which is the worst case of any loss of maps.
class GrantAudit {
 public:
  /// `epoch` does not decrease between calls.
  void add_renewal(const Grant& grant, Epoch epoch) {
    for (const UnitRange range : grant.ranges) {
      ASSERT_LE(range.first_unit + range.unit_count, units_per_beam);
      for (int unit = range.first_unit; unit < range.first_unit + range.unit_count; ++unit) {
        Holder& holder = holders_[grant.beam * units_per_beam + unit];
        if (holder.user != grant.user && holder.end_epoch > epoch) {
          FAIL() << "users " << to_index(holder.user) << " and " << to_index(grant.user)
                 << " hold unit " << unit << " in epoch " << epoch;
        }
        holder = {grant.user, std::max(holder.end_epoch, epoch + grant.renewal_epochs)};
      }
    }
  }

 private:
  struct Holder {
    UserId user{};
    Epoch end_epoch = std::numeric_limits<Epoch>::min();
  };

  std::vector<Holder> holders_ = std::vector<Holder>(default_beam_count * units_per_beam);
};

}  // namespace skylease
