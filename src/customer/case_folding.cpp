#include "customer/case_folding.hpp"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <locale>

namespace skylease::customer {
namespace {

/// Without the locale C.UTF-8, only ASCII letters have a case.
std::locale load_unicode_locale() try {
  return std::locale("C.UTF-8");
} catch (const std::runtime_error&) {
  return std::locale::classic();
}

}  // namespace

bool contains_ignoring_case(const std::string& text, const std::string& part) {
  if (std::ranges::all_of(part, [](unsigned char byte) { return byte < 0x80; }))
    return boost::icontains(text, part, std::locale::classic());
  static const std::locale locale = load_unicode_locale();
  using boost::locale::conv::utf_to_utf;
  return boost::icontains(utf_to_utf<wchar_t>(text), utf_to_utf<wchar_t>(part), locale);
}

}  // namespace skylease::customer
