#include "controller/terminal_copy_table.hpp"

#include <fmt/core.h>

#include <stdexcept>

namespace skylease::controller {

void TerminalCopyTable::apply_batch(std::string_view batch) {
  wire::TerminalCopyBatch message;
  if (!message.ParseFromArray(batch.data(), static_cast<int>(batch.size()))) {
    throw std::runtime_error(
        fmt::format("cannot decode the terminal copies in a batch of {} bytes", batch.size()));
  }
  for (wire::TerminalCopy& copy : *message.mutable_copies()) {
    if (!contains(copy)) copies_[copy.user()].Swap(&copy);
  }
}

std::string TerminalCopyTable::append_copies(std::string snapshot) const {
  wire::TerminalCopyBatch batch;
  wire::TerminalCopy& row = *batch.add_copies();
  for (const auto& [user, copy] : copies_) {
    row = copy;
    batch.AppendToString(&snapshot);
  }
  return snapshot;
}

bool TerminalCopyTable::contains(const wire::TerminalCopy& copy) const {
  const auto found = copies_.find(copy.user());
  return found != copies_.end() && found->second.revision() >= copy.revision();
}

}  // namespace skylease::controller
