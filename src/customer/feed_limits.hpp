// The size of the pages in which a terminal host reads its rows from the registry.
#pragma once

namespace skylease::customer {

/// A host applies this many rows between two of its timer calls, and asks for no smaller page.
inline constexpr int min_page_row_count = 1000;
/// With one page per round trip of 160 ms, this is about 40,000 rows per second.
inline constexpr int max_page_row_count = 8000;

}  // namespace skylease::customer
