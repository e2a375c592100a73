#pragma once

#include <map>
#include <vector>

#include "customer/legacy_import.hpp"
#include "registry/ledger_scanner.hpp"
#include "registry/proposal_queue.hpp"

namespace skylease::registry {

/// Imports the terminals that a host and the regions stored before the registry existed, and then
/// opens the host's ranges. Nothing else changes those rows earlier, so a new leader starts again.
class Importer {
 public:
  Importer(const Environment& environment, ProposalQueue& proposals, RegionClients& regions)
      : environment_(environment), proposals_(proposals), regions_(regions) {}
  Importer(const Importer&) = delete;
  Importer& operator=(const Importer&) = delete;
  ~Importer();

  /// Does nothing if the import of `host` has started.
  void start_import(TerminalHostId host, std::vector<wire::IdentifierRange> ranges);
  void handle_timer();
  std::size_t count_unfinished_imports() const;

 private:
  struct Sources {
    std::optional<wire::LegacyTerminal> terminal;
    std::optional<customer::NewestLedgerEntry> entry;
    wire::TerminalPosition entry_position;
  };

  struct RegionProgress {
    LedgerScanner scanner;
    bool has_entries = false;
    std::optional<std::uint32_t> next_user = 0;  ///< Of its terminals. Absent once all are read.
    bool is_reading_terminals = false;
  };

  struct Import {
    std::vector<wire::IdentifierRange> ranges;
    std::optional<std::uint32_t> next_user = 0;  ///< Of the host's terminals, as for a region.
    std::optional<std::uint64_t> call_id;
    std::map<RegionId, RegionProgress> regions;
    std::map<UserId, Sources> sources;
    bool is_finished = false;

    wire::IdentifierRange* find_range(std::uint32_t user);
    void add_terminal(const wire::LegacyTerminal& terminal, bool is_from_host);
    void add_entry(RegionId region, const wire::ScannedEntry& entry);
  };

  void read_host(TerminalHostId host, Import& import);
  /// Returns true once the region is read.
  bool read_region(RegionId region, Import& import);
  void propose_rows(Import& import);

  const Environment& environment_;
  ProposalQueue& proposals_;
  RegionClients& regions_;
  std::map<TerminalHostId, Import> imports_;
};

}  // namespace skylease::registry
