#pragma once

#include <filesystem>
#include <ios>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "core/records.hpp"
#include "history/block_format.hpp"

namespace skylease {

/// An access node can hold a row for this long. Each flush wakes a thread, and wake-ups are most of
/// its CPU time.
inline constexpr Duration access_node_flush_interval = 1s;

/// Writes the record file of one process incarnation, in the format of docs/formats.md.
///
/// Rows are encoded in small blocks, so no call takes long, and an idle writer holds no compression
/// state. Equal sequences of calls give equal bytes. I/O failures throw `std::system_error`.
/// Destroying a writer without `close` leaves what a killed process would: the flushed rows.
class HistoryWriter : public RecordSink {
 public:
  /// Creates or truncates `path`. The file is open only during a write, so one process can hold
  /// thousands of writers.
  explicit HistoryWriter(std::filesystem::path path);
  /// Appends to `*buffer` instead of a file. The buffer must outlive the writer.
  explicit HistoryWriter(std::string* buffer);

  void add_record(const AdmissionRecord& record) override;
  void add_record(const DemandRecord& record) override;
  void add_record(const LinkRecord& record) override;
  void add_record(const GrantRecord& record) override;
  void add_record(const PlanRecord& record) override;
  void add_record(const FloorRecord& record) override;
  void add_record(const GatewayLeaseRecord& record) override;
  void add_record(const EpochRecord& record) override;
  void add_record(const GeneratorLagRecord& record) override;
  void add_record(const ExternalRecord& record) override;
  void add_record(const LedgerRecord& record);
  void add_assignment(const AssignmentRecord& record) override;
  void add_bookings(const BookingRecord& record) override;
  void add_name(const NameRecord& record) override;

  /// Whether a reply since the last `flush` did anything but accept a region's highest term again.
  bool has_fencing_rows() const { return has_fencing_rows_; }
  /// Passes all rows to the file or buffer.
  void flush();
  /// Flushes and appends the end marker, which the file of a terminal host must have.
  void close();

  /// Flushes and appends a block without rows.
  void add_marker(history::BlockType marker);

 private:
  template <typename Record>
  void buffer_record(const Record& record);
  std::string encode_buffered_rows();
  void write_bytes(const std::string& bytes);

  std::filesystem::path path_;
  std::ios::openmode open_mode_ = std::ios::trunc;
  std::string* buffer_ = nullptr;
  std::map<RegionId, Term> highest_terms_;
  bool has_fencing_rows_ = false;
  std::tuple<std::vector<AdmissionRecord>, std::vector<DemandRecord>, std::vector<LinkRecord>,
             std::vector<GrantRecord>, std::vector<PlanRecord>, std::vector<EpochRecord>,
             std::vector<GeneratorLagRecord>, std::vector<ExternalRecord>,
             std::vector<LedgerRecord>, std::vector<NameRecord>, std::vector<FloorRecord>,
             std::vector<GatewayLeaseRecord>, std::vector<AssignmentRecord>,
             std::vector<BookingRecord>>
      rows_;
};

}  // namespace skylease
