# Installation rules and the Debian package. See docs/install.md.
include(CMakePackageConfigHelpers)

install(TARGETS skylease)
set(data_directory ${CMAKE_INSTALL_DATADIR}/skylease)
install(DIRECTORY scenarios examples DESTINATION ${data_directory} PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs TYPE DOC)
install(FILES README.md CHANGELOG.md TYPE DOC)
# Not the directory, in which docs/monitoring.md creates a secret token.
install(FILES monitoring/alerts.yml monitoring/prometheus.yml
  DESTINATION ${data_directory}/monitoring)
install(FILES systemd/skylease.service DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME skylease.conf)
install(DIRECTORY clients/python/skylease DESTINATION lib/python3/dist-packages
  PATTERN __pycache__ EXCLUDE)
install(DIRECTORY clients/python/examples/ DESTINATION ${data_directory}/examples/python
  PATTERN __pycache__ EXCLUDE)

# The terminal library, and the modules that it needs.
set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/skylease)
set_property(TARGET skylease_options PROPERTY EXPORT_NAME options)
install(TARGETS skylease_options EXPORT skylease-targets INCLUDES DESTINATION ${header_directory})
foreach(module core customer orbit protocol radio rpc terminal terminal_transport topology)
  set_property(TARGET skylease_${module} PROPERTY EXPORT_NAME ${module})
  install(TARGETS skylease_${module} EXPORT skylease-targets)
  install(DIRECTORY src/${module} DESTINATION ${header_directory} FILES_MATCHING PATTERN *.hpp)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/generated/${module} DESTINATION ${header_directory}
    OPTIONAL FILES_MATCHING PATTERN *.h)
endforeach()

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/skylease)
write_basic_package_version_file(skylease-config-version.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT skylease-targets NAMESPACE skylease:: DESTINATION ${config_directory})
install(FILES cmake/skylease-config.cmake ${PROJECT_BINARY_DIR}/skylease-config-version.cmake
  DESTINATION ${config_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Skylease developers <skylease@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "fault-tolerant link scheduler for satellite networks")
set(CPACK_PACKAGE_DESCRIPTION
  "Schedules satellite and ground links as fenced, time-limited leases.\n\
Includes the simulator, the checker, scenarios and the terminal library.")
set(CPACK_STRIP_FILES ON)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The bundled scenarios read their towns from it.
set(CPACK_DEBIAN_PACKAGE_DEPENDS libtimezonemap-data)
# Only the terminal library, the monitoring files and the Python client need these.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "libboost1.81-dev, libfmt-dev, libhealpix-cxx-dev, libprotobuf-dev, libsodium-dev, libspdlog-dev, \
prometheus, python3 (>= 3.10)")
include(CPack)
