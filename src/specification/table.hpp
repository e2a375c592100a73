#pragma once

#include "specification/parts.hpp"

namespace skylease::specification {

/// The registry's replicated state machine for the specification: its only writer.
class Table {
 public:
  /// `term` is that of the entry. Throws `std::runtime_error` on an unknown format.
  void apply_operation(const std::string& bytes, Term term);
  /// Whether the conditions of `manifest` hold.
  bool accepts_manifest(const wire::PartManifest& manifest) const;
  const Parts& get_parts() const { return parts_; }

  std::string save_snapshot() const;
  void load_snapshot(const std::string& bytes);

 private:
  Parts parts_;
  std::string staged_value_;
};

}  // namespace skylease::specification
