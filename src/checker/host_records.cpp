#include "checker/host_records.hpp"

#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "core/errors.hpp"

namespace skylease::checker {
namespace {

constexpr std::size_t max_mean_partition_rows = 8192;
constexpr std::size_t max_users_per_partition = 256;

/// A power of two, so that no partition spans two tasks.
std::uint32_t choose_users_per_partition(std::size_t user_count, std::size_t row_count) {
  return std::bit_floor(std::clamp<std::size_t>(
      max_mean_partition_rows * user_count / (row_count + 1), 1, max_users_per_partition));
}

}  // namespace

template <typename Record>
void HostRecords::partition_rows(const Network& network, SpilledRows<Record>& table) {
  typename SpilledRows<Record>::Writer writer(table);
  reader_.visit_rows<Record>([&](const Record& row) {
    const std::uint32_t user = to_index(row.user);
    if (!host_users_.contains(user)) {
      reader_.throw_input_error(fmt::format("user {} is not on this host", user));
    }
    if constexpr (requires { row.access_node; }) {
      if (to_index(row.access_node) >= network.get_access_node_count()) {
        reader_.throw_input_error(
            fmt::format("access node {} does not exist", to_index(row.access_node)));
      }
    }
    if (selected_users_.contains(user)) {
      writer.add_row((user - host_users_.start) / users_per_partition_, row);
    }
  });
  writer.flush_rows();
}

HostRecords::HostRecords(const RecordFile& file, const Network& network, UserSpan users)
    : reader_(file),
      host_users_(get_host_users(network, file.node.index)),
      selected_users_(users),
      users_per_partition_(
          choose_users_per_partition(host_users_.get_length(), reader_.count_rows())) {
  std::apply([&](auto&... tables) { (partition_rows(network, tables), ...); }, tables_);
}

/// A counting sort by user.
template <typename Record>
void UserCursor::load_rows(PartitionKey key, RowsByUser<Record>& table) const {
  const std::vector<Record> rows = std::get<SpilledRows<Record>>(host_.tables_).read_rows(key);
  const std::size_t first_user = host_.host_users_.start + key * host_.users_per_partition_;
  table.offsets.assign(host_.users_per_partition_ + 1, 0);
  for (const Record& row : rows) ++table.offsets[to_index(row.user) - first_user + 1];
  std::partial_sum(table.offsets.begin(), table.offsets.end(), table.offsets.begin());
  table.rows.resize(rows.size());
  std::vector<std::size_t> next_indexes = table.offsets;
  for (const Record& row : rows) table.rows[next_indexes[to_index(row.user) - first_user]++] = row;
}

UserRecords UserCursor::read_user_records(UserId user) {
  const std::uint32_t host_index = to_index(user) - host_.host_users_.start;
  const PartitionKey key = host_index / host_.users_per_partition_;
  const std::uint32_t index = host_index % host_.users_per_partition_;
  if (std::exchange(key_, key) != key) {
    std::apply([&](auto&... tables) { (load_rows(key, tables), ...); }, tables_);
  }
  return std::apply([&](auto&... tables) { return UserRecords{tables.get_rows(index)...}; },
                    tables_);
}

UserSpan get_host_users(const Network& network, std::uint32_t host_index) {
  const std::uint32_t first_user = host_index * network.users_per_host;
  return {first_user, std::min(first_user + network.users_per_host, network.user_count)};
}

std::vector<const RecordFile*> find_host_files(const RunHistory& history, const Network& network) {
  std::vector<const RecordFile*> files(network.get_terminal_host_count());
  for (const RecordFile& file : history.files) {
    if (file.node.role != Role::terminal_host) continue;
    if (file.node.index >= files.size() || files[file.node.index] != nullptr) {
      throw InputError(fmt::format("{}: unexpected additional record file for terminal host {}",
                                   file.path.string(), file.node.index));
    }
    files[file.node.index] = &file;
  }
  if (const auto missing = std::ranges::find(files, nullptr); missing != files.end()) {
    throw InputError(fmt::format(
        "the record file of terminal host {} is missing; pass the directories of all machines",
        missing - files.begin()));
  }
  return files;
}

}  // namespace skylease::checker
