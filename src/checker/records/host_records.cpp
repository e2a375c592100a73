#include "checker/records/host_records.hpp"

#include <fmt/format.h>

#include "checker/parallel.hpp"
#include "core/errors.hpp"

namespace skylease::checker {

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
      host_users_(get_host_users(network, to_index(get_host_id(file.node)))),
      selected_users_(users),
      users_per_partition_(get_users_per_batch(network)) {
  std::apply([&](auto&... tables) { (partition_rows(network, tables), ...); }, tables_);
}

template <typename Record>
void UserCursor::RowsByUser<Record>::load_partition(const HostRecords& host, PartitionKey key) {
  typename SpilledRows<Record>::Writer writer(reversed_rows.emplace());
  std::get<SpilledRows<Record>>(host.tables_).visit_rows_in_reverse(key, [&](const Record& row) {
    writer.add_row(to_index(row.user), row);
  });
  writer.flush_rows();
}

template <typename Record>
std::span<const Record> UserCursor::RowsByUser<Record>::read_rows(UserId user) {
  user_rows.clear();
  reversed_rows.value().visit_rows_in_reverse(to_index(user),
                                              [&](const Record& row) { user_rows.push_back(row); });
  return user_rows;
}

UserRecords UserCursor::read_user_records(UserId user) {
  const PartitionKey key = (to_index(user) - host_.host_users_.start) / host_.users_per_partition_;
  if (std::exchange(key_, key) != key) {
    std::apply([&](auto&... tables) { (tables.load_partition(host_, key), ...); }, tables_);
  }
  return std::apply([&](auto&... tables) { return UserRecords{tables.read_rows(user)...}; },
                    tables_);
}

UserSpan get_host_users(const Network& network, std::uint32_t host_index) {
  return {network.get_first_user(host_index), network.get_first_user(host_index + 1)};
}

UserSpan get_issued_users(const Network& network, const World& world, std::uint32_t host_index) {
  UserSpan users = get_host_users(network, host_index);
  if (host_index < network.get_first_customer_host()) return users;
  while (!users.is_empty() && !world.has_terminal(to_id<UserId>(users.end - 1))) --users.end;
  return users;
}

std::vector<const RecordFile*> list_instance_files(const RunHistory& history) {
  std::vector<const RecordFile*> files;
  for (const RecordFile& file : history.files) {
    if (file.node.role == Role::terminal_host) files.push_back(&file);
  }
  return files;
}

std::vector<const RecordFile*> find_host_files(const RunHistory& history, const Network& network) {
  std::vector<const RecordFile*> files(network.get_terminal_host_count());
  for (const RecordFile& file : history.files) {
    if (file.node.role != Role::terminal_host) continue;
    if (get_instance_index(file.node) > 0 && network.contains_node(file.node)) continue;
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
