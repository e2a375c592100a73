#include "history/history_writer.hpp"

#include <cerrno>
#include <fstream>
#include <system_error>
#include <utility>

#include "history/record_codec.hpp"

namespace skylease {
namespace {

template <typename Record>
void move_rows_to_block(std::vector<Record>& rows, std::string& output) {
  if (rows.empty()) return;
  history::append_block(history::Schema<Record>::block_type, rows.size(),
                        history::encode_rows<Record>(rows), output);
  rows.clear();
}

}  // namespace

HistoryWriter::HistoryWriter(std::filesystem::path path) : path_(std::move(path)) {
  write_bytes(history::encode_file_header());
}

HistoryWriter::HistoryWriter(std::string* buffer) : buffer_(buffer) {
  write_bytes(history::encode_file_header());
}

template <typename Record>
void HistoryWriter::buffer_record(const Record& record) {
  auto& rows = std::get<std::vector<Record>>(rows_);
  rows.push_back(record);
  // One customer's bookings can take 8 kB, and a block at most 256 kB.
  if (rows.size() < (std::is_same_v<Record, BookingRecord> ? 16 : history::max_block_rows)) return;
  std::string bytes;
  move_rows_to_block(rows, bytes);
  write_bytes(bytes);
}

void HistoryWriter::add_record(const AdmissionRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const DemandRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const LinkRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const GrantRecord& record) { buffer_record(record); }
void HistoryWriter::add_assignment(const AssignmentRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const FloorRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const GatewayLeaseRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const EpochRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const GeneratorLagRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const ExternalRecord& record) { buffer_record(record); }
void HistoryWriter::add_record(const LedgerRecord& record) { buffer_record(record); }
void HistoryWriter::add_bookings(const BookingRecord& record) { buffer_record(record); }
void HistoryWriter::add_name(const NameRecord& record) { buffer_record(record); }

void HistoryWriter::add_record(const PlanRecord& record) {
  Term& highest_term = highest_terms_[record.region];
  const bool is_accepted = record.result == PlanResult::accepted;
  has_fencing_rows_ |= !is_accepted || record.term != highest_term;
  if (is_accepted) highest_term = std::max(highest_term, record.term);
  buffer_record(record);
}

void HistoryWriter::flush() {
  has_fencing_rows_ = false;
  const std::string bytes = encode_buffered_rows();
  if (!bytes.empty()) write_bytes(bytes);
}

void HistoryWriter::close() { add_marker(history::BlockType::end_marker); }

void HistoryWriter::add_marker(history::BlockType marker) {
  std::string bytes = encode_buffered_rows();
  history::append_block(marker, 0, "", bytes);
  write_bytes(bytes);
}

std::string HistoryWriter::encode_buffered_rows() {
  std::string bytes;
  std::apply([&](auto&... rows) { (move_rows_to_block(rows, bytes), ...); }, rows_);
  return bytes;
}

void HistoryWriter::write_bytes(const std::string& bytes) {
  if (buffer_ != nullptr) {
    buffer_->append(bytes);
    return;
  }
  std::ofstream file(path_, std::ios::binary | std::exchange(open_mode_, std::ios::app));
  if (!(file << bytes << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  }
}

}  // namespace skylease
