#include "api/http_module.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include "core/errors.hpp"

namespace skylease::api {
namespace {

const HttpModule& load_module() {
  // The program's RPATH names the directory.
  void* const library = ::dlopen("libskylease_http.so", RTLD_NOW | RTLD_LOCAL);
  const void* const symbol = library ? ::dlsym(library, "skylease_http_module_4") : nullptr;
  if (!symbol) {
    throw InputError(
        fmt::format("cannot load the HTTP server: {}; --no-http runs without it", ::dlerror()));
  }
  return *static_cast<const HttpModule*>(symbol);
}

}  // namespace

const HttpModule& get_http_module() {
  static const HttpModule& module = load_module();
  return module;
}

}  // namespace skylease::api
