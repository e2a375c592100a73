# Each shared library costs every node process private pages for its relocations.
find_library(SODIUM_STATIC_LIBRARY libsodium.a REQUIRED)

skylease_add_library(protocol skylease_core ${SODIUM_STATIC_LIBRARY})
