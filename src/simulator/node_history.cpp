#include "simulator/node_history.hpp"

#include <algorithm>

namespace skylease::simulator {

void NodeHistory::Writer::add_record(const LinkRecord& record) {
  LinkRecord link = record;
  if (crash_time) {
    link.end = *crash_time;
    link.end_reason = LinkEndReason::no_signal;
  }
  HistoryWriter::add_record(link);
}

void NodeHistory::Writer::add_record(const GrantRecord& record) {
  GrantRecord grant = record;
  if (crash_time) {
    grant.end_epoch =
        std::clamp(get_epoch(*crash_time - 1us) + 1, grant.start_epoch, grant.end_epoch);
  }
  HistoryWriter::add_record(grant);
}

void NodeHistory::record_crash(TerminalHost& host, terminal::UserRange users, Time time) {
  Writer& writer = writer_.value();
  writer.crash_time = time;
  host.record_closing_rows();
  writer.crash_time.reset();
  for (std::uint32_t index = 0; index < users.user_count; ++index) {
    writer.add_record(DemandRecord{time, users.get_user(index), 0});
  }
}

void NodeHistory::open_file() {
  if (writer_) return;
  files_.push_back({address_, static_cast<std::uint32_t>(files_.size())});
  RecordFile& file = files_.back();
  if (output_directory_ == nullptr) {
    writer_.emplace(&file.contents);
  } else {
    file.path = output_directory_->get_history_path(address_, file.incarnation);
    writer_.emplace(file.path);
  }
}

void NodeHistory::close_file() {
  if (writer_) {
    writer_->close();
    writer_.reset();
  }
}

}  // namespace skylease::simulator
