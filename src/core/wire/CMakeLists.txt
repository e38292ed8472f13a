pomona_add_module(wire DEPENDS model protobuf::libprotobuf-lite)

# Generated headers are included as "core/wire/NAME.pb.h".
set(generated_root ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_root})
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  get_filename_component(stem ${schema} NAME_WE)
  set(outputs ${generated_root}/core/wire/${stem}.pb.cc ${generated_root}/core/wire/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_root} ${schema}
    DEPENDS ${schemas})
  target_sources(wire PRIVATE ${outputs})
endforeach()
target_include_directories(wire SYSTEM PUBLIC ${generated_root})
