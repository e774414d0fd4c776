# Compiles proto/NAME.proto to "proto/NAME.pb.h".
file(GLOB proto_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} proto/*.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
foreach(proto_file ${proto_files})
  string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${proto_file})
  add_custom_command(
    OUTPUT ${stem}.cc ${stem}.h
    COMMAND protobuf::protoc --cpp_out=${generated_directory} ${proto_file}
    DEPENDS ${proto_files}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  list(APPEND proto_sources ${stem}.cc)
endforeach()
add_library(exnode_proto STATIC ${proto_sources})
target_include_directories(exnode_proto SYSTEM PUBLIC ${generated_directory})
target_include_directories(exnode_proto PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(exnode_proto PUBLIC FUSE_USE_VERSION=314)
target_link_libraries(exnode_proto PUBLIC protobuf::libprotobuf)

# Builds src/MODULE as the library exnode_MODULE, linked with the remaining arguments.
function(exnode_add_module module)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${module}/*.cpp)
  add_library(exnode_${module} STATIC ${sources})
  target_link_libraries(exnode_${module} PUBLIC ${ARGN})
endfunction()
