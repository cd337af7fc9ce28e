// Builds DOM nodes. A string child always becomes a text node: nothing here parses markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createParagraph = (text, className = "") => createElement("p", className, text);
export const createHeadline = (text, severity = "") => createParagraph(text, `headline ${severity}`);

function createSwatch(color) {
  const swatch = createElement("i", "");
  swatch.style.background = color;
  return swatch;
}

// `segments` are {fraction, color, label}.
export function createBar(segments) {
  return createElement("div", "bar", ...segments.map(({ fraction, color, label = "" }) => {
    const segment = createSwatch(color);
    segment.style.width = `${fraction * 100}%`;
    segment.title = label;
    return segment;
  }));
}

export const createLegend = (entries) => createElement("div", "legend",
  ...entries.map(({ color, label }) => createElement("span", "", createSwatch(color), label)));

export function createTable(headings, rows) {
  if (rows.length === 0) return createParagraph("None", "muted");
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

function updateNode(node, model) {
  if (node.nodeName !== model.nodeName) {
    node.replaceWith(model);
  } else if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
  } else if (!node.isEqualNode(model)) {
    for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of model.attributes) {
      // The content security policy forbids setting the attribute "style".
      if (name === "style") node.style.cssText = value;
      else node.setAttribute(name, value);
    }
    updateChildren(node, [...model.childNodes]);
  }
}

// Makes the children of `parent` equal to `models`. Unchanged text keeps its node, and so its selection.
export function updateChildren(parent, models) {
  const children = [...parent.childNodes];
  models.forEach((model, index) => (index < children.length ? updateNode(children[index], model) : parent.append(model)));
  for (const child of children.slice(models.length)) child.remove();
}
