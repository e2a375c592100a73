#pragma once

#include <string>
#include <system_error>

#include "core/errors.hpp"

namespace skylease::history {

/// A path that the user chose cannot be written. The message ends with that of `code`.
class FileError : public InputError {
 public:
  FileError(const std::string& description, std::error_code code)
      : InputError(description + ": " + code.message()), code_(code) {}

  std::error_code get_code() const { return code_; }

 private:
  std::error_code code_;
};

}  // namespace skylease::history
