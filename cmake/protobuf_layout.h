// Precedes every source file of a ThreadSanitizer build. Protobuf's headers add members to map
// fields in such a build, which the system's uninstrumented library lacks.
#pragma once

#include <memory>  // First, because libstdc++ must see the macro.

#pragma push_macro("__SANITIZE_THREAD__")
#undef __SANITIZE_THREAD__
#include <google/protobuf/map_field.h>
#pragma pop_macro("__SANITIZE_THREAD__")
