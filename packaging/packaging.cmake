# What `make install` installs, and the Debian package that `make package` makes of it.
set(packaging_directory ${CMAKE_CURRENT_LIST_DIR})

# `pomona demo` finds its workload relative to the executable, in the build directory as under a prefix.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/pomona)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/workloads ${PROJECT_BINARY_DIR}/share/pomona/workloads SYMBOLIC)

install(TARGETS pomona pomonad)
install(DIRECTORY examples workloads DESTINATION share/pomona)
install(FILES monitoring/alerts.yml monitoring/prometheus.yml DESTINATION share/pomona/monitoring)
install(DIRECTORY docs DESTINATION share/doc/pomona)
# The manual links to the journal.
install(DIRECTORY journal DESTINATION share/doc/pomona FILES_MATCHING PATTERN *.md)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/pomona OPTIONAL)
install(FILES ${packaging_directory}/debian/copyright DESTINATION share/doc/pomona)
install(FILES ${packaging_directory}/pomonad@.service ${packaging_directory}/system-pomonad.slice
  ${packaging_directory}/pomona-forward@.service DESTINATION lib/systemd/system)
install(FILES ${packaging_directory}/sysusers.conf DESTINATION lib/sysusers.d RENAME pomona.conf)
install(FILES ${packaging_directory}/pomona.bash DESTINATION share/bash-completion/completions RENAME pomona)

# Debian's policy requires maximum compression, and a timestamp would make the package irreproducible.
function(pomona_install_compressed file destination)
  get_filename_component(name ${file} NAME)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  execute_process(COMMAND gzip --best --no-name --stdout ${file} OUTPUT_FILE ${PROJECT_BINARY_DIR}/${name}.gz
    COMMAND_ERROR_IS_FATAL ANY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.gz DESTINATION ${destination})
endfunction()

pomona_install_compressed(${packaging_directory}/debian/changelog share/doc/pomona)
pomona_install_compressed(${packaging_directory}/pomonad.8 share/man/man8)
install(CODE [[execute_process(
  COMMAND "$<TARGET_FILE:pomona>" man-pages "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/man/man1"
  COMMAND_ERROR_IS_FATAL ANY)]])

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME pomona)
set(CPACK_PACKAGE_CONTACT "The Pomona project <pomona@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "routing daemon for tunnels with reserved bandwidth")
set(CPACK_PACKAGE_DESCRIPTION "Pomona routes tunnels through a backbone, reserves their bandwidth, steers them
around congestion, and restores them after a fiber cut. This package has the
daemon pomonad and the operator's command pomona.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/postinst ${packaging_directory}/debian/prerm
  ${packaging_directory}/debian/postrm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
