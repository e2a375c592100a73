#include "scenario/default_arrivals.hpp"

#include "scenario/documents.hpp"

namespace skylease {

bool has_default_arrival(const std::filesystem::path& path, std::size_t population_index) {
  const input::Documents documents(input::read_text_file(path), path.parent_path());
  return !documents.get_entries("populations").at(population_index).has_key("arrival_s");
}

}  // namespace skylease
