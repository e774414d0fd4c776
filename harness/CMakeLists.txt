# Preloaded by faults.py and bench/site. They run before a sanitizer's runtime has started, so they
# are built without.
foreach(shim fault_shim disk_shim)
  file(GLOB sources CONFIGURE_DEPENDS ${shim}/*.cpp ${shim}.cpp)
  add_library(${shim} MODULE ${sources})
  target_compile_options(${shim} PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
  target_link_options(${shim} PRIVATE -fno-sanitize=all)
  set_target_properties(${shim} PROPERTIES PREFIX ""
                                           LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
  add_dependencies(workload ${shim})
endforeach()
