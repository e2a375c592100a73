#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

namespace skylease {

/// SKYLEASE_REGISTRY_FIRST_SEED and SKYLEASE_REGISTRY_SEED_COUNT select them.
inline auto list_search_seeds() {
  const auto read_setting = [](const char* name, int default_value) {
    const char* const text = std::getenv(name);
    return text == nullptr ? default_value : std::stoi(text);
  };
  const int first_seed = read_setting("SKYLEASE_REGISTRY_FIRST_SEED", 0);
  return testing::Range(first_seed, first_seed + read_setting("SKYLEASE_REGISTRY_SEED_COUNT", 12));
}

}  // namespace skylease
