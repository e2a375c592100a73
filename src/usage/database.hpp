// Ownership and errors of SQLite's connections and statements.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <string_view>

struct sqlite3;
struct sqlite3_stmt;

namespace skylease::usage {

class DatabaseError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The file is no database, or fails SQLite's structural checks.
class DamagedDatabaseError : public DatabaseError {
 public:
  using DatabaseError::DatabaseError;
};

struct Blob {
  std::string_view bytes;
};

/// One execution of a statement. Its text and blob arguments must outlive it.
class Cursor {
 public:
  /// Returns false after the last row.
  bool read_row();
  std::int64_t get_integer(int column) const;
  /// The result is valid until the next `read_row`.
  std::string_view get_bytes(int column) const;

 private:
  friend class Database;
  explicit Cursor(sqlite3_stmt* statement);
  void bind_value(int index, std::int64_t value);
  void bind_value(int index, std::string_view text);
  void bind_value(int index, Blob blob);

  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

/// One connection, for one thread at a time. Every function throws DatabaseError.
class Database {
 public:
  /// The file must exist.
  explicit Database(const std::filesystem::path& path);

  /// Runs statements without parameters.
  void run_script(const std::string& sql);
  /// `sql` is a literal, which is compiled once. It can have only one cursor at a time.
  template <typename... Arguments>
  Cursor start_query(const char* sql, const Arguments&... arguments) {
    Cursor cursor(prepare_statement(sql));
    [[maybe_unused]] int index = 0;
    (cursor.bind_value(++index, arguments), ...);
    return cursor;
  }
  template <typename... Arguments>
  void run_statement(const char* sql, const Arguments&... arguments) {
    start_query(sql, arguments...).read_row();
  }
  /// Runs `body` on one snapshot. An exception rolls its changes back.
  void run_transaction(bool writes, const std::function<void()>& body);

 private:
  sqlite3_stmt* prepare_statement(const char* sql);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace skylease::usage
