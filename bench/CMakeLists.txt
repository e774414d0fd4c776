# Each directory becomes an executable of its name, as does each source file in this directory.
file(GLOB entries CONFIGURE_DEPENDS LIST_DIRECTORIES true *)
foreach(entry ${entries})
  get_filename_component(name ${entry} NAME_WE)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp ${name}.cpp)
  if(sources AND NOT TARGET ${name})
    add_executable(${name} ${sources})
    target_include_directories(${name} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ../tests)
    target_link_libraries(${name} PRIVATE exnode_meta exnode_depot CLI11::CLI11
                                          nlohmann_json::nlohmann_json)
  endif()
endforeach()

target_include_directories(layout_costs PRIVATE ${PROJECT_SOURCE_DIR}/tests)
if(NOT EXNODE_SANITIZERS)
  target_link_libraries(metadata_load PRIVATE PkgConfig::jemalloc)
  target_link_libraries(populate_cluster PRIVATE PkgConfig::jemalloc)
endif()
