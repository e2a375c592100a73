#include "checker/ground_truth/transmissions.hpp"

#include <tbb/parallel_for_each.h>

#include "history/history_reader.hpp"

namespace skylease::checker {

std::vector<Transmission> Transmissions::read_rows(PartitionKey key) const {
  tbb::collaborative_call_once(is_loaded_, [&] {
    tbb::parallel_for_each(host_files_, [&](const RecordFile* file) { add_host(*file); });
  });
  return rows_.read_rows(key);
}

void Transmissions::add_host(const RecordFile& file) const {
  const auto narrow_span = [](auto start, auto end) {
    return Span<std::uint16_t>{static_cast<std::uint16_t>(start), static_cast<std::uint16_t>(end)};
  };
  SpilledRows<Transmission>::Writer writer(rows_);
  HistoryReader(file).visit_rows<GrantRecord>([&](const GrantRecord& grant) {
    const auto units =
        narrow_span(grant.units.first_unit,
                    std::min(grant.units.first_unit + grant.units.unit_count, units_per_beam));
    if (units.is_empty() || grant.beam >= max_beams_per_node) return;
    const EpochSpan epochs = epochs_.clip_to({grant.start_epoch, grant.end_epoch});
    for (Epoch epoch = epochs.start; epoch < epochs.end; epoch = get_window(epoch).end) {
      const auto [start, end] = get_window(epoch);
      writer.add_row(get_key(grant.access_node, grant.beam, epoch),
                     {narrow_span(epoch - start, std::min(epochs.end, end) - start), units});
    }
  });
  writer.flush_rows();
}

}  // namespace skylease::checker
