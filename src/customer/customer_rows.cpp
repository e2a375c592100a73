#include "customer/customer_rows.hpp"

#include "core/errors.hpp"

namespace skylease::customer {
namespace {

constexpr std::uint32_t users_per_block = 4096;

std::uint32_t get_block_start(std::uint32_t user) { return user - user % users_per_block; }

}  // namespace

std::string_view CustomerRows::get_encoded_row(UserId user) const {
  const auto block = blocks_.find(get_block_start(to_index(user)));
  if (block == blocks_.end()) return {};
  return block->second[to_index(user) - block->first];
}

std::optional<wire::Customer> CustomerRows::find_row(UserId user) const {
  const std::string_view bytes = get_encoded_row(user);
  if (bytes.empty()) return std::nullopt;
  wire::Customer row;
  const bool is_valid = row.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  SKYLEASE_ASSERT(is_valid);
  return row;
}

std::optional<UserId> CustomerRows::find_next_user(std::uint32_t first_user,
                                                   std::uint32_t end_user) const {
  for (auto block = blocks_.lower_bound(get_block_start(first_user));
       block != blocks_.end() && block->first < end_user; ++block) {
    for (std::uint32_t user = std::max(first_user, block->first);
         user < end_user && user - block->first < users_per_block; ++user) {
      if (!block->second[user - block->first].empty()) return to_id<UserId>(user);
    }
  }
  return std::nullopt;
}

std::vector<UserId> CustomerRows::find_users(const std::string& name) const {
  std::vector<UserId> users;
  for (auto entry = names_.lower_bound({name, UserId{}});
       entry != names_.end() && entry->first == name; ++entry) {
    users.push_back(entry->second);
  }
  return users;
}

void CustomerRows::index_name(const wire::Customer& row, bool is_added) {
  if (row.is_deleted()) return;
  is_added ? ++terminal_count_ : --terminal_count_;
  if (row.name().empty()) return;
  if (is_added) {
    names_.emplace(row.name(), to_id<UserId>(row.user()));
  } else {
    names_.erase({row.name(), to_id<UserId>(row.user())});
  }
  if (find_users(row.name()).size() > 1) {
    duplicate_names_.insert(row.name());
  } else {
    duplicate_names_.erase(row.name());
  }
}

void CustomerRows::store_row(const wire::Customer& row) {
  SKYLEASE_ASSERT(row.has_position());
  const std::optional<wire::Customer> previous = find_row(to_id<UserId>(row.user()));
  if (!previous || previous->name() != row.name() || previous->is_deleted() != row.is_deleted()) {
    if (previous) index_name(*previous, /*is_added=*/false);
    index_name(row, /*is_added=*/true);
  }
  const auto block = blocks_.try_emplace(get_block_start(row.user()), users_per_block).first;
  std::string& bytes = block->second[row.user() - block->first];
  byte_count_ -= bytes.size();
  row.SerializeAsString().swap(bytes);
  byte_count_ += bytes.size();
}

}  // namespace skylease::customer
