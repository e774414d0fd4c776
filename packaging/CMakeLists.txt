add_custom_command(
  OUTPUT exnode.1.gz
  COMMAND exnode manual > exnode.1
  COMMAND gzip -9nf exnode.1
  DEPENDS exnode)
add_custom_target(manual ALL DEPENDS exnode.1.gz)

install(TARGETS exnode DESTINATION bin)
# mount(8) searches /sbin, which is a link to /usr/sbin on Debian 12.
install(PROGRAMS mount.exnode DESTINATION sbin)
install(FILES exnode-meta.service exnode-depot@.service exnode-migrator.service exnode-archiver.service
              system-exnode.slice
        DESTINATION lib/systemd/system)
install(FILES exnode.bash DESTINATION share/bash-completion/completions RENAME exnode)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/exnode.1.gz DESTINATION share/man/man1)
install(FILES exnode.logrotate DESTINATION /etc/logrotate.d RENAME exnode)
install(FILES alerts.yml grafana-dashboard.json ../README.md DESTINATION share/doc/exnode)
install(PROGRAMS incremental-rsync DESTINATION share/doc/exnode)
install(DIRECTORY ../docs DESTINATION share/doc/exnode)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The exnode maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed POSIX file system with live tiering")
set(CPACK_PACKAGE_DESCRIPTION
    "Each file has a policy for coding, placement and tier, and is re-encoded under live I/O.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "attr, logrotate")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst postrm prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
include(CPack)
