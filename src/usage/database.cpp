#include "usage/database.hpp"

#include <fmt/format.h>
#include <sqlite3.h>

namespace skylease::usage {
namespace {

constexpr int busy_timeout_ms = 5000;

void check_result(sqlite3* connection, int result) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const char* const path = sqlite3_db_filename(connection, "main");
  const std::string message =
      fmt::format("{}: {}", path ? path : "service records", sqlite3_errmsg(connection));
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB) throw DamagedDatabaseError(message);
  throw DatabaseError(message);
}

int check_result(sqlite3_stmt* statement, int result) {
  check_result(sqlite3_db_handle(statement), result);
  return result;
}

}  // namespace

Cursor::Cursor(sqlite3_stmt* statement) : statement_(statement, sqlite3_reset) {}

bool Cursor::read_row() {
  return check_result(statement_.get(), sqlite3_step(statement_.get())) == SQLITE_ROW;
}

std::int64_t Cursor::get_integer(int column) const {
  return sqlite3_column_int64(statement_.get(), column);
}

std::string_view Cursor::get_bytes(int column) const {
  const auto* const data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

void Cursor::bind_value(int index, std::int64_t value) {
  check_result(statement_.get(), sqlite3_bind_int64(statement_.get(), index, value));
}

void Cursor::bind_value(int index, std::string_view text) {
  check_result(statement_.get(), sqlite3_bind_text64(statement_.get(), index, text.data(),
                                                     text.size(), nullptr, SQLITE_UTF8));
}

void Cursor::bind_value(int index, Blob blob) {
  check_result(statement_.get(), sqlite3_bind_blob64(statement_.get(), index, blob.bytes.data(),
                                                     blob.bytes.size(), nullptr));
}

Database::Database(const std::filesystem::path& path) : connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(std::filesystem::absolute(path).c_str(), &connection,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  connection_.reset(connection);
  if (result != SQLITE_OK)
    throw DatabaseError(fmt::format("{}: {}", path.string(), sqlite3_errstr(result)));
  sqlite3_busy_timeout(connection, busy_timeout_ms);
}

void Database::run_script(const std::string& sql) {
  check_result(connection_.get(),
               sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

sqlite3_stmt* Database::prepare_statement(const char* sql) {
  auto& statement = statements_.try_emplace(sql, nullptr, sqlite3_finalize).first->second;
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    check_result(connection_.get(),
                 sqlite3_prepare_v2(connection_.get(), sql, -1, &prepared, nullptr));
    statement.reset(prepared);
  }
  return statement.get();
}

void Database::run_transaction(bool writes, const std::function<void()>& body) {
  run_script(writes ? "BEGIN IMMEDIATE" : "BEGIN");
  try {
    body();
    run_script("COMMIT");
  } catch (...) {
    // SQLite has already rolled back after some errors, and this then fails harmlessly.
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

}  // namespace skylease::usage
