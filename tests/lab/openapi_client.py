"""A client that checks each response against docs/openapi.yaml."""
import http.client
import json
import urllib.parse

import jsonschema
import yaml

from lab_harness import SOURCE_DIRECTORY

DESCRIPTION = yaml.safe_load((SOURCE_DIRECTORY / "docs" / "openapi.yaml").read_text())
METHODS = ("get", "put", "patch", "post", "delete")
OPERATIONS = {(method.upper(), path): operation for path, item in DESCRIPTION["paths"].items()
              for method, operation in item.items() if method in METHODS}


def resolve_reference(node):
    """Return what the $ref of `node` names, with the properties of its allOf merged in."""
    if "$ref" in node:
        _, _, section, name = node["$ref"].split("/")
        return resolve_reference(DESCRIPTION["components"][section][name])
    for base in node.get("allOf", []):
        node = {**node, "properties": {**resolve_reference(base)["properties"], **node.get("properties", {})}}
    return node


def make_validator(schema):
    return jsonschema.Draft202012Validator(schema, resolver=jsonschema.RefResolver.from_schema(DESCRIPTION))


def assert_fields_documented(value, schema):
    """Response schemas allow more fields, for later versions. This version must describe all of its own."""
    schema = resolve_reference(schema)
    if isinstance(value, list):
        for element in value:
            assert_fields_documented(element, schema["items"])
    elif isinstance(value, dict) and "properties" in schema:
        properties = dict(schema["properties"])
        for variant in schema.get("oneOf", []):
            if make_validator(variant).is_valid(value):
                properties.update(variant["properties"])
        for key, field in value.items():
            assert key in properties, f"{key} is undocumented in {value}"
            assert_fields_documented(field, properties[key])


class CheckedClient:
    """One keep-alive connection to a router. `succeeded` holds the operations that have returned 2xx."""

    def __init__(self, lab, router, token=None):
        url = urllib.parse.urlsplit(lab.get_router(router)["api"])
        self.address = (url.hostname, url.port)
        self.token = lab.read_inventory()["token"] if token is None else token
        self.connection = http.client.HTTPConnection(*self.address, timeout=30)
        self.succeeded = set()
        self.last_headers = None

    def send(self, method, target, body=None, headers=None):
        """Return the unread response. A `body` of bytes is sent as it is."""
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        self.connection.request(method, target, content,
                                {"Authorization": f"Bearer {self.token}", **(headers or {})})
        return self.connection.getresponse()

    def call(self, method, path, body=None, *, expected_status, query="", headers=None, **path_parameters):
        """Return the decoded body, a list for JSON lines. `path` is a template of the description."""
        response = self.send(method, path.format(**path_parameters) + query, body, headers)
        text = response.read().decode()
        assert response.status == expected_status, f"{method} {path}: {response.status} {text}"
        self.last_headers = response.headers
        operation = OPERATIONS[method, path]
        if response.status < 300:
            self.succeeded.add((method, path))
        is_generic = response.status in (400, 401, 403, 413, 431)
        key = "default" if is_generic else str(response.status)
        described = resolve_reference(operation["responses"][key])
        if "content" not in described:
            assert text == ""
            return None
        content_type = response.headers.get_content_type()
        schema = described["content"][content_type]["schema"]
        if content_type == "text/plain":
            return text
        documents = [json.loads(line) for line in text.splitlines()]
        validator = make_validator(schema)
        for document in documents:
            validator.validate(document)
            assert_fields_documented(document, schema)
        return documents if content_type == "application/x-ndjson" else documents[0]


def is_valid_request(method, path, body):
    """Return whether the description accepts `body`."""
    content = resolve_reference(OPERATIONS[method, path]["requestBody"])["content"]
    return make_validator(content["application/json"]["schema"]).is_valid(body)
